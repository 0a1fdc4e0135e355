# A following import stored other members than its source

Found by: a tester of the operator's tools (a model), on the real system, with a real replica as the control.

Players shared a place, and the source ran `GEOSEARCHSTORE ... ASC COUNT 10`. All ten members in the cluster differed from the source's, and the import ended with "the cluster has every write". `ZREMRANGEBYLEX` over unequal scores removed 277 members that the source kept.

Redis sends these commands to its replicas as they are, though their result depends on its own sort and its own skip list. The import repeated them, and fetched the result only of `SORT`.

It now also fetches the result of each stored search by place, and of `ZRANGESTORE ... BYLEX`. For `ZREMRANGEBYLEX` that would mean a whole index for each removal, in the command's ordinary use. So two probes ask for the lowest and the highest score at the same instant, and the set is fetched only if they differ.

Test: `test_writes_that_redis_may_order_as_it_likes_leave_what_the_source_has` in `tests/test_following.py`. The cost is those fetches, until which a reader can see the other members.
