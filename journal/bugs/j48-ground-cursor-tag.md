# A unit can grind two branches with one cursor tag

Status: open

Known from `journal/following-changes.md`. A cursor has four bytes of each branch's root, so a unit can make two
branches that a follower cannot tell apart, and hide its own records from followers. Queries are not affected.
No fix was tried, for lack of time. A random salt in each cursor would end it, but earlier hubs and commands
could not read such a cursor.
