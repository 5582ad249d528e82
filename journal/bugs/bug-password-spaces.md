# `add-user` kept a password's trailing spaces in silence

**Found by** a model that tried the files as editors save them, and had not written the code.

**How it showed.** The command said that the user could log in, and the password as its owner knew it was then wrong.

**Fix.** `NewPassword` refuses spaces at either end, control characters, a byte order mark, and bytes that are not UTF-8. To trim them would be a guess, since a client sends its password as it is given.

**Test.** `NewPasswordTest`.
