# KN-7: with no fit leader, views changed as fast as the network allowed

**How it showed.** With two members down and the other five stepped down by an overload, one partition went through 444 views in 10 s and certified nothing. Seed 701907 found it.

**Cause.** An unfit leader was left at once, without back-off, even if the next was no fitter.

**Fix.** A leader is left at once only if some member is fit. Otherwise its timer decides.

**Test.** `NoFitLeaderTest`, which is that seed as a story.

**Cost.** While nobody is fit, a dead leader costs a timeout.

**Second reading.** By reading: a liar that alone calls itself fit leads again after each timeout, but only for as long as every honest member is unfit, and none of them takes slices then. We wrote no test.
