# A sender could make the receipt of its own message read as a forgery

Nodes check tags, so an app can log a message under a wrong signature. Both verifiers then said that the receipt was altered or foreign and proved nothing, although a quorum had certified the message.

Such a receipt is now *unsigned*: logged, with its publisher on the quorum's word only. Calling it valid with a warning, as for an export, would have let scripts that look only at the exit code take it for the app's own word.
The vectors `receipts/publisher-*` show the verdict, and `receipts/signature-spoilt-afterwards` shows that a holder cannot bring it about.
