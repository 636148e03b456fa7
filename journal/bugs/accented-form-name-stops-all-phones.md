# A form with an accent in its name stops all phones

Status: fixed

**Found by** the script `phones/accented-form-name-stops-all-phones`, on release 0.4.0.

**How it showed.** With `évaluation.xml` in the folder of a unit that had no locale, every request got 503.

**Cause.** The paths of its rules and media were made from the name as text, which the JDK could not encode again. The folder was read all or nothing, and that exception was not caught.

**Fix.** Those paths are made from the file's URI, which keeps its bytes, so the form is served. Each form is now read by itself, and a wrong one neither holds back changes to others nor keeps the unit from starting.

**Test.** `FormRulesTest.aFormIsServedThoughTheLocaleCannotSpellItsName` and `aWrongFormKeepsNoOtherFromBeingServed`.

**Cost.** A unit with one wrong form starts, with a warning, where it used to fail.
