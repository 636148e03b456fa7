# A hub that had lost its disk emptied the phones' lists

**Found by** a tester's script, `lost-hub-empties-phones-list`.

**How it showed.** The gateway's hub came back empty and cut off. The next list had no rows, and so no label, and a closure was gone from every phone. Release 0.4.0 does the same.

**Cause.** Any answer replaced the list.

**Fix.** A provisional answer only adds rows, and replaces those of keys that it has as late a report of. The rest keep their own label and age.
Ignoring provisional answers was rejected, since a region that is cut off would never see its own closures.

**Test.** `PhoneListsTest`.

**Cost.** A list is held in memory while it is written.
