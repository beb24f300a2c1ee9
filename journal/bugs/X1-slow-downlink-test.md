# X1: the test of a slow downlink was loosened

Found by a model's reading of the commits since `920c0be`. `cc72472` raised the downlink from 50% to 65%, and allowed 8 s at 50%.
The original test is back, as the expected failure of [K27](K27-slow-downlink-in-a-flood.md).
