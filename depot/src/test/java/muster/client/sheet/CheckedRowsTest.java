package muster.client.sheet;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A file gives the right records, or is refused with its row. In these, ~ ends a line. */
class CheckedRowsTest {
  @TempDir private Path temp;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          k,n,note~A,70,dry~B,1,420,       | add | line 3: it has 4 cells
          k,n,note~B,1,420,~A,70,dry       | add | line 2: 1,420 may be one number
          k,n,note~A,shut,x~B, south,open, | set | line 3: it has 4 cells
          k,n,remark~A,1,200               | add | line 2: 1,200 may be one number
          k,n,x~A,70,dry~B,1,200           | add --thousands , | line 3: 1,200 may be one number
          k,n,x~B,12,000.00~A,70,dry       | set | line 2: 12,000.00 may be one number
          k,n,u,x~A,70,kg,wet~B,1,200,kg   | add | line 3: 1,200 may be one number
          k,n,~A,70,~B,1,420               | add | line 3: 1,420 may be one number
          k,n,x~A,1,5~k,x,n~B,9,2          | set | lines 1 and 3 could each be the header
          k,n,x~A,1,5~\uFEFFN,K,x~B,9,2    | set | lines 1 and 3 could each be the header
          k,n~A,1~k,amount~B,9             | set | line 3: it is the header of another table
          k,n,note~A,1,"~B,2,x~C,3,"       | add | line 2: a stray quote
          k,x,n~A,"5 in,1~B,pipe 2",2      | add | line 2: a stray quote
          k,n,note~A,1,"~B,2,wet, torn~C,3," | add | line 2: a stray quote
          k,n,note~A,1,"~B,2~C,3,"         | add | line 2: a stray quote
          k,n~A,"~B,2,x~C,"                | set | line 2: a stray quote
          k,x,n~A,"5 in,1~B,pipe, 2",2     | add | line 2: a stray quote
          k,n,x~A,1,"5 in~B,2,a, b~C,3,2"  | add | line 2: a stray quote
          k,n,x~A,1,"5 in~B,2,2"           | add | line 2: a stray quote
          k, n, note~A, 1, "~B, 2, x~C, 3, " | add | line 2: a stray quote
          k,x,n~A,"5 in,~B,pipe 2",2       | add | line 2: a stray quote
          k,n,x~A,1,"wet~B,12 kg,pipe 2"   | add | line 2: a stray quote
          k,n,x~A,1,"wet~B,n/a,pipe 2"     | add | line 2: a stray quote
          k,n,x~A,1,"Sent:~rice,oil,salt"  | add | line 2: a stray quote
          k,x,n~A,"rice,oil~tents,rope",1  | add | line 2: a stray quote
          k,n~A,"5 in~B,pipe 2"            | set | line 2: a stray quote
          k,n,note~4,120,"~5,100,"         | add | line 2: a stray quote
          k,n,2024~A,1,5~k,amount,2025~B,9,2 | set | line 3: it is the header of another table
          k,n~A,1~B,1,420,                 | add | line 3: it has 4 cells
          k;n~A;1,00                       | add --thousands , | line 2: n is "1,00", not a whole number
          k,j,n~A/1,2,5~A,1/2,6            | add --key k&j | all make the key "A/1/2"
          k,n~A,100~B,250~Total fuel station,900~C,40~Total,1290 | add --totals skip | line 4: "Total fuel station" is labelled
          k,n~A,900~Total fuel station,900~C,40 | add --totals skip | line 3: "Total fuel station" is labelled
          k,i,n~N,x,1~N,y,2~N,Subtotal,4   | add --totals skip | line 4: "N" is labelled
          k,i,n~N,x,30~N,Subtotal,30       | add | line 3: "N" looks like a total
          k,i,n~N,Total,3~N,x,1~N,y,2~S,x,7 | add | line 2: "N" says "total"
          k,n,x,y~A,4, ,"~B,3, ,"          | add | line 2: a stray quote
          k,n,x,y~Z,1,a,b~A,1,x,"~B,2,",   | add | line 3: a stray quote
          k,n~A,1~k,2                      | add | line 3: it is the header of another table
          k,n~A,open~B,shut~k,shut         | set | line 4: it is the header of another table
          k,n~A,1~k,2027~B,9               | add | line 3: it is the header of another table
          k,n~A,1~K,5/1/27~B,9             | set | line 3: it is the header of another table
          k,i,n~N,x,1~N,y,2~N,Total,3~S,x,5~S,y,7~S,Total,13 | add --totals skip | line 4: "N" says "total"
          k,i,n~N,x,1~N,y,2~N,Total,3~Grand total,,6 | add --totals skip | line 4: "N" says "total"
          r,k,n~N,b,2~N,a,4~S,a,1~Total,b,2~Total,a,5 | add | looks like a total
          k,i,n~N,x,10~N,Total,10~S,x,5~S,y,6~S,Total,12 | add --totals skip | line 3: "N" says "total"
          k,i,n~N,x,1~N,y,2~N,Total,4      | add --totals skip | line 4: "N" says "total"
          k,i,n~N,x,5~N,Total,5~West,Total,5~S,x,10~S,Total,10~East,Total,10~All,Total,15 | add --totals skip | says "total"
          t,k,n~2027-01-05,A,1~2027-01-05,B,2~Total,,3 | add --time t | line 4: "Total" looks like a total
          t,k,n~2027-01-05,A,1~2027-01-05,B,2~Total,,4 | add --time t --totals skip | line 4: "Total" is labelled
          t,k,n~2027-01-05,A,1~2027-01-05,B,2~Total,,3 | add --time t --totals keep | line 4: the key (k) is blank
          k,n~a,1~b,2~c,3~d,4~A yht.,10~e,5~f,6~g,7~h,8~B yht.,26~Kaikki,36 | add --totals skip | line 12: "Kaikki" is the sum
          t,k,n,x~2027-01-05,A,1,sum~,B,2,sum | add --time t | line 3:
          t,k,n,x~2027-01-05,A,2,~,B,2,total loss | add --time t --totals skip | line 3: t is blank
          k,i,n~N,x,1~N,y,2~,N Total,3     | add --totals skip | line 4: the key (k) is blank; fill it in, or name all the totals with --totals-at
          t,k,i,n~2027-01-05,N,x,1~,N,All,1 | add --time t | line 3: t is blank; fill it in, or name all the totals with --totals-at
          k,n~a,12~b,30~A yht.,42~c,7~d,8~e,9~B yht.,24 | add --totals skip | line 8: "B yht." is the sum
          k,i,n~N,x,5~N,y,5~N,Yht.,10~W,x,3~W,Yht.,3~S,x,7~S,y,8~S,Yht.,15 | add | line 9: "S" is the sum
          k,n~A,12~B,31~Yht.,43~C,9        | add | line 4: "Yht." is the sum
          k,n~A,1~B,5                      | add --total 7 | its rows add up to 6, and --total says 7
          k,n~A,n/a                        | add | n is "n/a", not a whole number; write the amount in digits
          k,n~A,#DIV/0!                    | add | not a whole number; write the amount in digits
          k,n~A,2.5                        | add | not a whole number; correct it, or count in a smaller unit
          k,n,t~A,1,4 Mar 2026             | add --time t | t: "4 Mar 2026" is not a time like 2027-01-05T14:30:00Z, or a date like 2027-01-05; say how it is written, such as --date-format 'd MMM yyyy'
          A,1~k,n~B,2                      | add | line 1 looks like a row, but is above the header
          A,100,~k,n,x~B,2,wet             | add | line 1 looks like a row, but is above the header
          A,12 kg~k,n~B,2                  | add | line 1 looks like a row, but is above the header
          A,closed,~k,n,x~B,open,wet       | set --whole-row | line 1 looks like a row, but is above the header
          A,2000~k,n~B,2                   | add | line 1 looks like a row, but is above the header
          A,closed~k,n~B,open              | set | line 1 looks like a row, but is above the header
          k,n~A,1                          | add --header 7 | --header names line 7
          x,y,n~#sector+x,#sector+y,#item~A,B,1 | add --key #sector | is ambiguous; name one of x, y
          k,w,n~#A1,#W1,100~B,W2,50 | add | line 2 could be HXL hashtags or a row
          k,n,w~A,1,n/a | add --name-by w | line 2: the name is "n/a"
          k,n,w~A,1,1.23457E+12 | add --name-by w | line 2: the name is
          k,n,w~A,1,W1~A,2,W1              | add --name-by w | line 3: the name "W1" is repeated from line 2 with the same key; add them up
          k,n,w,x~A,1,W1,a~A,1,W1,b        | add --name-by w | line 3: the name "W1" is repeated from line 2
          k,n,w~A,1,                       | add --name-by w | line 2: the name (w) is blank
          k,n,w~A,1,W1                     | set --name-by w | --name-by does nothing
          k,n~A,1~B,                       | add | line 3: n is blank, and blank is not zero
          k,n~A,1.000                      | add | line 2: n is "1.000", not a whole number; if it has a mark between thousands, give --thousands
          k,n~A,1,000                      | add | line 2: it has 3 cells
          k,n,n~A,1,2                      | add | name one of n[1], n[2]
          k,m~A,1                          | add | the columns are k, m
          k,n~,1                           | log | line 2: the key (k) is blank
          k,n~A,"1~B,2                     | log | line 2: a quote is opened and never closed
          k,n~A,1~Total                    | log | line 3: it has 1 cells
          k,n~A,1~B,2~TOTAL,3              | add | line 4: "TOTAL" looks like a total
          k,n~Grand total,4~A,1~B,2        | add | line 2: "Grand total" looks like a total
          k,n~A,1~B,2~North (subtotal),3~C,1 | add | line 4: "North (subtotal)" looks
          k,i,n~B,x,5~A,x,1~A,y,2~A,Total,3~C,x,1 | add | line 5: "A" says "total"
          k,n~Nepal,10~A,1~B,1~C,1~D,1~E,1~F,1~G,1~H,1~I,1~J,1 | add | line 2: "Nepal" is the sum
          k,n~A,1~B,1~C,1~D,1~E,1~F,1~G,1~H,1~I,1~J,1~Jamma,10 | add | line 12: "Jamma" is the sum
          k,i,n~A,x,1~,y,2                 | add --key k&i | line 3: the key (k) is blank
          k,n~A,"1,420"                    | set | line 2: n is "1,420", which could be more than one number
          k,n~A,1.425                      | set | line 2: n is "1.425", which could be more than one number
          k,n,t~A,1,5/1/14                 | log --time t --date-format d/M/y | would be in the year 14
          k,n,t~A,1,5/1/69                 | log --time t --date-format d/M/yy | read as 2069-01-05
          k,n~A,1                          | log --zone +05:45 | --zone does nothing without --time
          k,n~A,1                          | log --date-format d/M/yy | --date-format does nothing without --time
          k,n~A,1                          | log --whole-row --skip-blank | --skip-blank does nothing without --value
          k,n~A,1~A,2                      | set | line 3: the key "A" is repeated from line 2
          k,t,n~A,2027-01-02,1~B,2027-01-02,1~A,2027-01-01,1~A,2027-01-02,2 | set --time t | line 5: the key "A" is repeated from line 2
          k,n,t~A,1,01/02/2027             | log --time t | line 2: t is ambiguous
          k,n,t~A,1,31/4/27                | log --time t --date-format d/M/yy | line 2: t:
          k,n                              | log | no rows
          k,n~A,1                          | add --whole-row | --value
          k,n~A,1~B,2                      | add --totals-at 1 | names line 1, where no row starts
          """)
  void anUnclearFileIsRefused(String text, String options, String cause) throws IOException {
    assertThat(csv(text, options)).startsWith("refused").contains(cause);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          k,n~A,1,~B,2,                    | add | A=1 B=2
          k,i,n~N,x,1~S,x,2~N,y,4~S,y,7~All,Total x,3~All,Total y,11 | add --totals skip | N=1 S=2 N=4 S=7
          k,i,n~All,Total,36~N,x,30~S,x,6 | add --totals skip | N=30 S=6
          k,n~A,50~B,50~C,100 | add | A=50 B=50 C=100
          k,n~water,50~water,50~water,100 | add | water=50 water=50 water=100
          k,n~A,12~B,12~C,24~D,9           | add | A=12 B=12 C=24 D=9
          x,y,n~#sector+cluster+name,#org,#item~A,B,1 | add --key #sector | A=1
          x,y,n~#sector+cluster+name,#sector,#item~A,B,1 | add --key #sector&#sector+name+cluster | B/A=1
          A,1~k,n~B,2                      | add --header 2 | B=2
          k,w,n~#A1,#W1,100~#A1,#W2,50     | add | #A1=100 #A1=50
          k,n~#R1,#shut~#R2,#open          | set | #R1="#shut" #R2="#open"
          k,w,n~#item,#code,#value~#A1,#W1,100 | add | #A1=100
          k,n,w~A,1,W1~B,2,W1~A,1,W1       | add --name-by w | A=1 B=2
          k,n~A,1~B,2~Total,3~Totalán,4    | add --totals skip | A=1 B=2 Totalán=4
          k,n~A,1~B,2~Total,3~Totalán,4    | add --totals keep | A=1 B=2 Total=3 Totalán=4
          k,q,n~A,total,2~A,total,2~A,total,4 | add | A=2 A=2 A=4
          k;n~É;1.000~B;                   | add --thousands . --skip-blank | É=1000
          k,n,,~A,1~B,2,,                  | add | A=1 B=2
          k,n~A,1,~B,2~C,3,,               | add | A=1 B=2 C=3
          k,x,n~A,,shut~B,dry,open,        | set | A="shut" B="open"
          k,x,n~A,"sent~1,200 kg~today",1  | add | A=1
          k,n~A,1~B,2~C,3~D,4~E,4~F,5~G,5  | add | A=1 B=2 C=3 D=4 E=4 F=5 G=5
          k,n~A,5~B,0~C,5~D,0~E,7~F,7~G,0~H,0~I,0 | add | A=5 B=0 C=5 D=0 E=7 F=7 G=0 H=0 I=0
          k,n,m~A,1,420~B,2,               | add | A=1 B=2
          k,n,m~A,1,420~B,2,35~C,7,n/a     | add | A=1 B=2 C=7
          k;n;note~A;1;420                 | add | A=1
          k,n,note~A,1,420                 | add --thousands . | A=1
          k,n,m~A,1,420                    | add | A=1
          k,n~A,1~\uFEFF"K","N"~B,2,       | set | A=1 B=2
          k,n~A,k~B,n                      | set | A="k" B="n"
          k,n,note~A,1,"wet,~and torn"~B,2, | add | A=1 B=2
          k,n~A,1.23457E+11~B,2.75E+02     | set | A="1.23457E+11" B=275
          k,j,n~A/1,2,5~A/1,2,6~A,1/3,7    | add --key k&j | A/1/2=5 A/1/2=6 A/1/3=7
          k,i,n~N,x,30~N,Subtotal,30~S,x,5~S,y,7~S,Subtotal,12 | add --totals skip | N=30 S=5 S=7
          k,i,n~N,x,30~N,Total,30~S,x,5~S,y,7~S,Total,12~All,Total,42 | add --totals skip | N=30 S=5 S=7
          k,n~N,30~N total,30~Grand total,30 | add --totals skip | N=30
          k,n~Total,6~N total,3~A,1~B,2~S total,3~C,3 | add --totals skip | A=1 B=2 C=3
          k,i,n~W,x,9~N,x,1~N,y,2~N,Total,3 | add --key k&i --totals skip | W/x=9 N/x=1 N/y=2
          r,k,n~N,a,4~N,b,2~S,a,1~S,b,7~Total,a,5~Total,b,9 | add --totals skip | a=4 b=2 a=1 b=7
          k,i,n~N,a,4~S,a,1~N,b,2~Total,a,5~Total,b,2 | add --key k&i --totals skip | N/a=4 S/a=1 N/b=2
          k,n~A,1~B,2~West Total,3~Ilam,4~East Total,4 | add --totals skip | A=1 B=2 Ilam=4
          k,i,n~A,,100~B,total loss,100    | add | A=100 B=100
          k,n,d~G,1,partial~G,1,partial~D,7,partial~G,2,total~L,4,partial~Total,15, | add --totals skip | G=1 G=1 D=7 G=2 L=4
          k,i,n~A,,60~A,,40~B,total loss,100~C,,5~Total,,205 | add --totals skip | A=60 A=40 B=100 C=5
          r,k,n~N,b,2~N,a,4~S,a,1~Total,b,2~Total,a,5 | add --totals skip | b=2 a=4 a=1
          k,n,q~A,4,total~B,9,total        | add --totals skip | A=4 B=9
          t,k,n~2027-01-05,A,1~2027-01-05,B,2~,Total,3 | add --time t --totals skip | A=1 B=2
          t,k,n~2027-01-05,A,1~2027-01-05,B,2~Total,all,3 | add --time t --totals skip | A=1 B=2
          k,i,n~N,x,1~N,y,2~N total,,3~S,x,4~S total,,4~Total,,7 | add --key k&i --totals skip | N/x=1 N/y=2 S/x=4
          k,n~A,1~B,2~N Ergebnis,3~C,4~S Ergebnis,4~Gesamtergebnis,7 | add --totals skip | A=1 B=2 C=4
          k,n~A,1~B,2~N Итог,3~C,4~S Итог,4~Общий итог,7 | add --totals skip | A=1 B=2 C=4
          k,n~A,1~B,2~N 集計,3~C,4~S 集計,4~総計,7 | add --totals skip | A=1 B=2 C=4
          k,n~A,1~B,2~N 요약,3~C,4~S 요약,4~총합계,7 | add --totals skip | A=1 B=2 C=4
          k,"i,j",n~A,x,1                  | add --key k&i,j | A/x=1
          k,i,n~N,x,1~N,y,2~,N Total,3     | add --totals-at 4 | N=1 N=2
          k,n~A,100~Total fuel station,900~,1000 | add --totals-at 4 | A=100 Total fuel station=900
          """)
  void anOrdinaryFileGivesItsRows(String text, String options, String rows) throws IOException {
    assertThat(csv(text, options)).isEqualTo(rows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1,420     | , | 1420
          1,42,000  | , | 142000
          1,420.50  | , | 1420.5
          1.425     | , | 1.425
          1.425     | . | 1425
          -1.420,5  | . | -1420.5
          2.75E+02  | , | 275
          १,४२०     | , | 1420
          3,4       | , | "3,4"
          007       | , | "007"
          """)
  void theMarkBetweenThousandsCountsUnderEveryOp(String cell, String mark, String json)
      throws IOException {
    assertThat(csv("k;n~A;" + cell, "set --thousands " + mark)).isEqualTo("A=" + json);
    assertThat(csv("k;n~A;" + cell, "log --whole-row --thousands " + mark))
        .endsWith("\"n\":" + json + "}");
  }

  @Test
  void aFeatureIsItsPropertiesAndItsGeometry() throws IOException {
    String map =
        """
        {"features": [{"type": "Feature", "geometry": {"coordinates": [1.50, 2]},
          "properties": {"k": "X", "open": true}}], "type": "FeatureCollection"}
        """;
    assertThat(geoJson(map, UTF_8, "set --whole-row"))
        .isEqualTo("X={\"geometry\":{\"coordinates\":[1.5,2]},\"k\":\"X\",\"open\":true}");
  }

  @Test
  void aMapsCellsAreTidiedAsThoseOfCsv() throws IOException {
    assertThat(geoJson(map("A", "\"ferme\u0301 \""), UTF_8, "set")).isEqualTo("A=\"ferm\u00e9\"");
  }

  @Test
  void aFeaturesOwnIdDoesNotStandInForAPropertyThatOthersHave() throws IOException {
    String features =
        """
        {"features": [{"id": 1, "properties": {%s"n": 1}}, {"id": 2, "properties": {"n": 5}}]}
        """;
    assertThat(geoJson(features.formatted(""), UTF_8, "set --key id")).isEqualTo("1=1 2=5");
    assertThat(geoJson(features.formatted("\"id\": \"R1\", "), UTF_8, "set --key id"))
        .contains("feature 2: only some features have the property");
  }

  @Test
  void aMapInAnotherEncodingIsNotGarbled() throws IOException {
    assertThat(geoJson(map("Pré", "5"), ISO_8859_1, "add")).contains("is not UTF-8", "--encoding");
    assertThat(geoJson(map("Pré", "5"), ISO_8859_1, "add --encoding ISO-8859-1"))
        .isEqualTo("Pré=5");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"2.125 | n is 2.125, not a whole number", "\"2.125\" | A=2125", "2.000 | A=2"})
  void theMarkBetweenThousandsIsNoPartOfAJsonNumber(String json, String result) throws IOException {
    assertThat(geoJson("\uFEFF" + map("A", json), UTF_8, "add --thousands .")).contains(result);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "K": "B", "N": 2             | add              | A=1 B=2
          "k": "B"                     | add --skip-blank | A=1
          "k": "B"                     | add              | feature 2: it has no property "n", only k, t
          "k": "B", "n": 2             | add --time t     | A=1 B=2
          """)
  void aMapIsReadAsMapsAreWritten(String properties, String options, String result)
      throws IOException {
    String feature = "{\"properties\": {\"t\": 1799000000000, %s}}";
    String features =
        feature.formatted("\"k\": \"A\", \"n\": 1") + ", " + feature.formatted(properties);
    assertThat(geoJson("{\"features\": [" + features + "]}", UTF_8, options))
        .satisfiesAnyOf(
            text -> assertThat(text).isEqualTo(result),
            text -> assertThat(text).startsWith("refused").contains(result));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"No,Shelter,Beds", "North,5 Jan,Form B\nNo,Shelter,Beds", "No,Shelter,12"})
  void aTitleThatIsAHeadingIsNotTakenForTheHeader(String below) throws IOException {
    assertThat(csv("SHELTER,,~" + below + "~1,School,40", "log --whole-row --key Shelter"))
        .contains("could each be the header");
  }

  @Test
  void norIsOneAsWideAsTheHeader() throws IOException {
    String text = "SHELTER,5 Jan~No,Shelter~1,School";
    assertThat(csv(text, "log --whole-row --key Shelter"))
        .contains("lines 1 and 2 could each be the header", "--header");
    assertThat(csv(text, "log --whole-row --key Shelter --header 2")).startsWith("School={");
    assertThat(csv("Road,Type~A1,road", "log --whole-row --key road --header 1"))
        .startsWith("A1={");
  }

  @Test
  void dittoMarksBesideASizeAreRefused() throws IOException {
    assertThat(
            csv("k,n,size,note~Z,5,50 kg,rice~A,4,100 kg,\"~B,3,100 kg,\"~C,2,100 kg,oil", "add"))
        .contains("a stray quote");
  }

  /** Each has the bytes of a file that means something else. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          k,n,x~A,1,"a, b, c, d~e, f~g, h, i" | add | add --multiline | A=1
          k,n,x~A,1,"Ward 4~Gorkha, Gandaki, Nepal" | add | add --multiline | A=1
          k,x,n~A,"Kerala, 7 May~in camps, wet",1 | add | add --multiline | A=1
          k,n,x~A,1,"so far~about 1,200,000." | add | add --multiline | A=1
          k,n~A,"closed~landslide, km 4" | set | set --multiline | A="closed\\nlandslide, km 4"
          k,n,x~A,1,"Rice~wards 1,2,3" | add | add --multiline | A=1
          k,x,n~A,"27.7,85.3~27.8,-85.4",1 | add | add --multiline | A=1
          k,i,n~G,minor,1~G,partial,2~G,total,4 | add | add --totals keep | G=1 G=2 G=4
          k,n,d~G,5,partial~G,5,total~D,2,partial~D,3,total | add | add --totals keep | G=5 G=5 D=2 D=3
          k,i,n~N,x,1~N,total loss,2~N,Total,3 | add --totals skip | add --totals-at 4 | N=1 N=2
          k,n,q~A,9,total~B,4,total~C,2,about | add --totals skip | add --totals keep | A=9 B=4 C=2
          k,n,damage~G,5,partial~D,7,partial~Subtotal,12,~G,5,total | add --totals skip | add --totals-at 4 | G=5 D=7 G=5
          k,n,x~A,1,"tents,~1,200 kg of rice,~oil" | add | add --multiline | A=1
          k,note,n~A,"Dead: 1,200~Injured: 3,400",5~B,x,2 | add | add --multiline | A=5 B=2
          k,n~water,50~rice,50~tents,100 | add | add --total 200 | water=50 rice=50 tents=100
          """)
  void aValidFileWithTwoReadingsIsTakenOnceTheUserHasChosen(
      String text, String options, String chosen, String rows) throws IOException {
    assertThat(csv(text, options)).startsWith("refused").contains("line", "--");
    assertThat(csv(text, chosen)).isEqualTo(rows);
  }

  @Test
  void aSubtotalThatIsOutOfDateIsNotAdded() throws IOException {
    assertThat(csv("k,i,n~N,x,1~N,y,2~N,Total,4", "add")).contains("line 4", "--totals-at");
    assertThat(csv("k,i,n~N,x,1~N,y,2~N,Total,4", "add --totals-at 4")).isEqualTo("N=1 N=2");
  }

  @Test
  void norIsAShortSheetsOnlyTotalUnderAnUnknownWord() throws IOException {
    for (String options : List.of("add", "add --totals skip")) {
      assertThat(csv("k,n~A,1~B,2~Kaikki,3", options)).contains("line 4", "--totals-at");
      assertThat(csv("k,n~Kaikki,3~A,1~B,2", options)).contains("line 2", "--totals-at");
    }
  }

  @Test
  void anInchMarkDoesNotCloseAStrayQuote() throws IOException {
    assertThat(csv("k, n, note~A, 1, \"wet~B, 2, pipe 2\"~C, 3, dry", "add"))
        .contains("a stray quote");
    assertThat(csv("k,n~A,\"wet~B,pipe 2\"~C,dry", "set")).contains("a stray quote");
  }

  @Test
  void norDoesOneInARowOfNumbers() throws IOException {
    assertThat(csv("k,n,note~A,1,\"Rice~wards 1,2,3\"", "add")).contains("line 2", "--multiline");
  }

  private static String map(String key, String json) {
    return "{\"features\": [{\"properties\": {\"k\": \"%s\", \"n\": %s}}]}".formatted(key, json);
  }

  private String csv(String text, String options) throws IOException {
    return csv(temp, text, options);
  }

  private String geoJson(String text, Charset encoding, String options) throws IOException {
    return read(temp, Files.writeString(temp.resolve("map.geojson"), text, encoding), options);
  }

  static String csv(Path temp, String text, String options) throws IOException {
    return read(temp, Files.writeString(temp.resolve("sheet"), text.replace('~', '\n')), options);
  }

  /** The key and value of each record, in the file's order. The value's column is n. */
  private static String read(Path temp, Path file, String options) throws IOException {
    List<String> words = new ArrayList<>(List.of(options.split(" ")));
    words.addAll(1, List.of("--value", "n"));
    long now = Instant.parse("2027-02-01T00:00:00Z").toEpochMilli();
    try {
      ImportRequest request = SiteUnit.request(words);
      request.check(false);
      try (RowSorts sorts = new RowSorts(temp)) {
        CheckedRows rows = new CheckedRows(request, TableFile.of(file), sorts, now, 0);
        rows.read(false, _ -> {}, _ -> {});
        SortedMap<Long, String> records = new TreeMap<>();
        rows.forEach(row -> records.put(row.number(), row.key() + "=" + row.value()));
        return String.join(" ", records.values());
      }
    } catch (ImportRefusedException e) {
      return "refused: " + e.getMessage();
    }
  }
}
