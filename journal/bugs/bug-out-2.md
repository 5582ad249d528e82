# OUT-2: a user who was commented out could still log in

**Who found it.** A model that tried other projects' bug reports on the gateway and had not written it.

**How it showed.** With `#` before ana's line, `#ana` logged in with the old password and published.

**Cause.** The file was searched for a first word, and never parsed. Logins, removals and the watch on connections each had their own idea of a line.

**Fix.** `Users.read` parses it once for logins and for the watch. A line admits somebody only if `add-user` could have written it. Comments and blank lines are passed over, and the gateway logs the number of any other line.

**Test.** `UsersTest#aLineThatIsCommentedOutOrWrongAdmitsNobody`.
