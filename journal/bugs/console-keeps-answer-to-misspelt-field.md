# The console called a search for a misspelt field out of date

Status: fixed

**Found by** the console's test of a misspelt field, which timed out on a very busy machine. The cause was read from the code, and a new test shows it.

**How it showed.** A hub that is provisional cannot know that no record has a field, so it answers with a warning. Once it was complete it refused the search. The page kept the first answer, under OUT OF DATE, with the cause only in small print.

**Fix.** A refusal of the question clears the earlier answer.

**Test.** "also if the hub has first answered, as a provisional one does", in `questions.test.mjs`.
