package muster.client.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import muster.io.json.CanonicalJson;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JsonLinesTest {
  private static final String GOOD = "{'kind':'k','key':'a','op':'add','value':1}";

  @Test
  void aNameIsKeptAndNeedsVersion2() {
    String line = "{\"kind\":\"s\",\"key\":\"k\",\"op\":\"add\",\"value\":1,\"name\":%s}";

    assertThat(RecordJson.parse(line.formatted("\"WB-881\"")).details().name()).isEqualTo("WB-881");
    assertThat(RecordJson.parse(line.formatted("\"Ne\\u0301 2 \"")).details().name())
        .isEqualTo("N\u00e9 2");
    assertThatThrownBy(() -> RecordJson.parse(line.formatted("\" \"")))
        .hasMessageContaining("blank");
    assertThat(RecordJson.parse(line.formatted(881)).details().name()).isEqualTo("881");
    assertThat(RecordJson.parse(line.formatted("null")).version()).isEqualTo(1);
    assertThatThrownBy(() -> RecordJson.parse(line.formatted("\"" + "x".repeat(257) + "\"")))
        .hasMessageContaining("name may be at most 256 bytes");
  }

  @Test
  void everyFieldIsRead() throws IOException {
    RecordId old = new RecordId(5, 6, Hash.ZERO);
    String line =
        "{'kind':'road','key':'Ягодин','op':'set','value':{'b':1, 'a':null},'id':'w-1',"
            + "'time':'1970-01-01T01:00:02+01:00','blob':'AQI=','supersedes':['"
            + old
            + "']}";

    assertThat(read(line))
        .containsExactly(
            FieldRecord.of(
                "road",
                "Ягодин",
                Op.SET,
                2_000,
                "w-1",
                List.of(old),
                "{\"a\":null,\"b\":1}".getBytes(UTF_8),
                new byte[] {1, 2}));
  }

  @Test
  void aByteOrderMarkWindowsLineEndsAndBlankLinesChangeNothing() throws IOException {
    assertThat(read("\uFEFF" + GOOD + "\r\n\r\n  \n" + GOOD + "\r\n")).hasSize(2);
    assertThat(read("")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'kind':'k','key':'a','op':'add'}                             | "value" is missing
          {'kind':'k','key':'a','op':'add','value':1,'vlaue':2}         | "vlaue" is not a field
          {'kind':'k','key':'a','op':'add','value':1,'value':2}         | "value" appears twice
          {'kind':'k','key':'a','op':'add','value':1.5}                 | whole number
          {'kind':'k','key':'a','op':'add','value':'40'}                | whole number
          {'kind':'k','key':'a','op':'put','value':1}                   | set, add or log
          {'kind':'k','key':7,'op':'set','value':1}                     | "key" must be a string
          {'kind':'','key':'a','op':'set','value':1}                    | not empty
          {'kind':'k','key':'a','op':'set','value':{'x':1,'x':2}}       | appears twice
          {'kind':'k','key':'a','op':'set','value':'\\ud800'}           | Unicode
          {'kind':'k','key':'a','op':'set','value':NaN}                 | not valid JSON
          {'kind':'k','key':'a','op':'set','value':1e9999999999}        | exponent
          {'kind':'k','key':'a','op':'set','value':1,'time':1700000000} | not seconds
          {'kind':'k','key':'a','op':'set','value':1,'time':20270107}   | write a date like
          {'kind':'k','key':'a','op':'set','value':1,'time':202701071430} | write a date like
          {'kind':'k','key':'a','op':'set','value':1,'time':20270107143000} | write a date like
          {'kind':'k','key':'a','op':'set','value':1,'time':'1/2/2027'} | is not a time
          {'kind':'k','key':'a','op':'set','value':1,'blob':'?'}        | not base64
          {'kind':'k','key':'a','op':'set','value':1,'supersedes':[1]}  | record id
          {'kind':'k','key':'a','op':'set','value':1}{}                 | more than one
          {'kind':'k','key':'a','op':'set','value':[1                   | not valid JSON
          [1]                                                           | not a JSON object
          """)
  void aBadLineIsNamedWithItsCause(String line, String cause) {
    assertThatThrownBy(() -> read(GOOD + "\n\n" + line + "\n" + GOOD))
        .isInstanceOf(MalformedException.class)
        .hasMessageStartingWith("line 3: ")
        .hasMessageContaining(cause);
  }

  @Test
  void textInAnotherEncodingIsRefused() {
    byte[] latin = json(GOOD + "\n" + GOOD.replace("'a'", "'é'")).getBytes(ISO_8859_1);
    assertThatThrownBy(() -> read(new ByteArrayInputStream(latin)))
        .hasMessageStartingWith("line 2: it is not UTF-8");
  }

  @Test
  void aRecordMayBeUpToOneMebibyte() throws IOException {
    assertThat(read(withBlob(FieldRecord.MAX_BYTES - 100))).hasSize(1);
    assertThatThrownBy(() -> read(withBlob(FieldRecord.MAX_BYTES))).hasMessageContaining("1 MiB");
  }

  @Test
  void anEndlessLineIsRefused() {
    InputStream endless =
        new InputStream() {
          @Override
          public int read() {
            return 'x';
          }

          @Override
          public int read(byte[] into, int offset, int length) {
            return length;
          }
        };
    assertThatThrownBy(() -> read(endless)).hasMessage("line 1: a record may be at most 1 MiB");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          [1.0, 1.50, 1e3, -0, -0.0, 1E-2]  | [1,1.5,1000,0,0,0.01]
          123456789012345678901234567890.1  | 123456789012345678901234567890.1
          9007199254740993                  | 9007199254740993
          10e999999                         | 1E+1000000
          { 'b': [true], 'a': '\\u00e9\\/' } | {'a':'é/','b':[true]}
          'two\\nlines'                     | 'two\\nlines'
          """)
  void equalValuesGetOneExactForm(String written, String stored) {
    assertThat(CanonicalJson.of(json(written))).isEqualTo(json(stored));
    assertThat(CanonicalJson.of(json(stored))).isEqualTo(json(stored));
  }

  @Test
  void deepNestingIsRefused() {
    assertThatThrownBy(() -> CanonicalJson.of("[".repeat(100_000))).hasMessageContaining("depth");
  }

  @Test
  void aValueMayReachEachStatedLimitAndNoFurther() {
    String record = json("{'kind':'k','key':'x','op':'set','value':%s}");
    String deep = "[".repeat(100) + "]".repeat(100);
    String named = json("{'%s':1}");
    for (String value : List.of(deep, "1".repeat(1_000), named.formatted("n".repeat(50_000)))) {
      assertThat(RecordJson.parse(record.formatted(value)).valueText()).isEqualTo(value);
      assertThat(CanonicalJson.of(value)).isEqualTo(value);
    }
    for (String value :
        List.of("[" + deep + "]", "1".repeat(1_001), named.formatted("n".repeat(50_001)))) {
      assertThatThrownBy(() -> RecordJson.parse(record.formatted(value)))
          .hasMessageContaining("past a limit");
      assertThatThrownBy(() -> CanonicalJson.of(value)).hasMessageContaining("past a limit");
    }
  }

  private static String withBlob(int bytes) {
    return GOOD.replace(
        "}", ",'blob':'" + Base64.getEncoder().encodeToString(new byte[bytes]) + "'}");
  }

  private static String json(String text) {
    return text.replace('\'', '"');
  }

  private static List<FieldRecord> read(String text) throws IOException {
    return read(new ByteArrayInputStream(json(text).getBytes(UTF_8)));
  }

  private static List<FieldRecord> read(InputStream in) throws IOException {
    JsonLines lines = new JsonLines(in);
    List<FieldRecord> records = new ArrayList<>();
    for (FieldRecord record = lines.next(); record != null; record = lines.next()) {
      records.add(record);
    }
    return records;
  }
}
