# A thousand nodes

Question, before one machine of 32 cores is borrowed: of 1,000 node processes, 99% of the healthy ones lose their lease when the leader and a tenth of the nodes die. Is that over once a removal is cheap, and up to what rate?
