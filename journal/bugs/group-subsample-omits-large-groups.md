# The margins of an aggregate of many groups omitted the largest ones

- **Found by** a model that tested approximate answers on real processes.
- **Symptom.** The sum of squares of the revenue of 150,000 products covered 47% to 59%, and its standard deviation 76%.
- **Cause.** The replicates read a uniform subsample of 25,000 groups, which usually lacked the best sellers that hold nearly all of the error. The fixed sample of groups that range owners hold lacked them too.
- **Fix.** One variant of all groups shows each group's part of the variance. If those that a subsample may omit hold over 5%, the replicates read all groups. Range owners return their largest groups for the same test. If it fails, those groups join the sample, and its margins are not divided among further groups.
- **Test.** `intervals/group_subsample_omits_large_groups` and `ConcentratedErrorTest`.
- **Cost.** Two more passes over the groups, and replicates of all of them where the errors are concentrated. Held groups take one more round on their owners, and their margins are then up to √128 times as wide.
