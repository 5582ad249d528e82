# NEW-BENCH-1: the benchmark's clients ran out of files

**How it showed.** The measurement of [what the fixes cost](../checks/what-the-fixes-cost.md) found it. With a limit of 20,000 open files, `peak.yaml` failed three times of three, while its clients were connecting.

**Cause.** Since [NEW-CLIENT-3](bug-new-client-3.md) a client that looks a topic up connects to every member of group 0, and keeps those connections for about 10 s. The benchmark allowed three files for each client.

**Fix.** It allows eight, and so starts more load processes.

**Test.** `CohortsTest#theClientsOfEachProcessCanAllConnectToSevenMembersAtOnce` checks the plan for that workload, and fails with three files for each client. The same workload then passed three times of three.

**Cost.** More processes take more of the machine's CPU. The connections are the library's own, so real nodes see them too when many apps start together.
