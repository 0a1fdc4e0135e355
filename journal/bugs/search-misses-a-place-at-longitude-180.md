# A search of tiny radius missed a place at longitude 180

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

**How it showed.** Random geo commands beside Valkey 9.1, with places on the edges of the map. `GEOSEARCH ... FROMMEMBER m BYRADIUS 0 m` did not find `m` itself if its longitude was exactly 180. Nor did a centimetre.

**Cause.** That longitude is one column past the grid, as in Redis, so its scores pass 2^53. A cell of the finest grid is one score wide, and as doubles its start and end were equal.

**Fix.** From behaviour 3, a search from there uses the next coarser grid at least.

**Test.** `Places.OneOnTheEdgeOfTheMapIsFoundOnceAtAnyRadius`. It costs nothing elsewhere.
