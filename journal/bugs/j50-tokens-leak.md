# Tokens show more than their kinds

Status: open

Known from `docs/privacy.md`, and unchanged. Tokens of 0.1 read every kind and never expire, a unit's token
reads through `decide`, a warning can quote a look-alike kind, and a log's hash can confirm a guessed record. No
fix was tried, for lack of time. Narrowing old tokens would break their users, and the look-alike is part of a
signed answer.
