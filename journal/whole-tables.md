# Whole answers as CSV and GeoJSON

Spreadsheets and map programs cannot follow a cursor, and CSV of 300,000 rows took 40 s in a field trial. The goal was 3 s. **It is missed:** 5 to 7 s over HTTP, and 6 to 10 s by command.

## The header

CSV names every field in its first line, which is known only after the last page. Taking the columns from the first page would lose fields, and reading twice doubles the work. So rows wait in a spool, and a
failure while reading is still a proper HTTP error. GeoJSON has no header and goes out as it is read.

Netty's compressor runs on the API's one event loop, where 100 MB would stall every reader, so replies are compressed on their own threads. Basic authentication is taken only for `GET`, since a browser sends a
password that it knows with another site's form too.

GDAL 3.6 opens the GeoJSON address as it is. It tries the CSV address as TopoJSON and gives up, though the reply names a `.csv` file. `CSV:/vsicurl_streaming/` works.

## Speed

`bench/time-commands 300000` on 32 quiet cores, old and new in turn, three times each. The old runs were stopped at 130 s, before their last steps.

| Seconds | Before these changes | After |
|---|---|---|
| CSV over HTTP | 14.4 to 18.0 | 4.8 to 7.2 |
| CSV by command | 21.8 to 28.4 | 6.1 to 9.8 |
| GeoJSON over HTTP | 11.8 to 15.2 | 5.7 to 10.0 |
| GeoJSON by command | 17.0 to 19.4 | 14.1 to 17.9 |

The changes were not timed one by one. These shares are profile samples of one table at a hub, on a busy machine:

| Change | Before | After |
|---|---|---|
| Spool cells and not JSON, and spare plain text three regular expressions | 621 | 144 |
| Make rows from the answer, with no JSON text between | 432 | 161 |
| Read the next page meanwhile | All on one thread | 150 of 424 on a second |
| Have the hub make the command's table | 23 s of CPU in the command | 3.4 s |

The index's own pages and doubts take about 75 samples, a sixth of what is left, and are the floor for one frontier read in order. The printing thread is the limit: it builds a tree for each value, one for each
result and one for each row. Next would be to write cells straight from a value's bytes, or to print pages on several threads. Neither was tried.

The worst gap that is left is `--json` and GeoJSON by command, which still parse every page in a cold JVM. A hub could make those as it does CSV, once the label can follow the rows.
