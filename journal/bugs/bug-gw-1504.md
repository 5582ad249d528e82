# GW-1504: a kafkajs producer stayed with a gateway that sent it away

**Found by** a model that tested the gateway's fixes and had not written them. 4b8dffdf1 has it too.

**How it showed.** The holder was restarted between two sends, and stood by. All 120 producers then ran out of tries with "Closed connection".

**Cause.** The gateway refused the batch and hung up. kafkajs asks for the leader on that same connection. When that fails it connects there again and begins with its batch, until its metadata expires after five minutes.

**Fix.** Its connection now ends only after that question is answered. No batch is taken on it meanwhile, so none overtakes the refused one.

**Test.** `TopicsAsToldTest#kafkajsCanAskForTheLeaderOnTheConnectionOnWhichAStandbyHasRefusedItsBatch` fails without the fix, and the tester's script now passes.
