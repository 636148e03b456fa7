# A photo that comes after an edit is never sent

Status: fixed

**Found by** the script `phones/photo-after-edit-never-sends`, on release 0.4.0.

**How it showed.** A form was told to send its photo again, was edited meanwhile, and then got 409 at every try.

**Cause.** A late file was taken as an edit, which only the newest version may have.

**Fix.** It goes on a record of its own, which states nothing.

**Test.** `PhoneReportsModelTest`, in which every version must end with 201.
