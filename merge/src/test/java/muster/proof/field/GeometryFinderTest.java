package muster.proof.field;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GeometryFinderTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "{'latitude':27.7,'long':40,'longitude':85.3} | [85.3,27.7] | true",
        "{'lat':27.7,'long':40,'lon':85.3} | [85.3,27.7] | true",
        "{'lat':27.7,'long':85.3} | [85.3,27.7] | false",
        "{'latitude':27.7,'long':40,'longitude':'unknown'} | | false",
        "{'type':'LineString','coordinates':[[1,2]]} | | false",
        "{'type':'MultiLineString','coordinates':[[[1,2],[3,4]],[[1,2]]]} | | false",
        "{'type':'Polygon','coordinates':[[[1,2],[3,4],[5,2],[4,1]]]} | | false",
        "{'type':'Polygon','coordinates':[[[1,2],[3,4],[1,2]]]} | | false",
        "{'type':'Polygon','coordinates':[[[1,2],[3,4],[5,2],[1.0,2]]]} | [[[1,2],[3,4],[5,2],[1.0,2]]] | false"
      })
  void aPlaceIsFromAPairOfFieldsOrAWholeGeometry(String text, String place, boolean ambiguous) {
    JsonNode value = ValueFields.parse(text.replace('\'', '"'));
    JsonNode found = GeometryFinder.USUAL.in(value);

    assertThat(found == null ? null : found.path("coordinates").toString()).isEqualTo(place);
    assertThat(GeometryFinder.USUAL.isAmbiguous(value)).isEqualTo(ambiguous);
  }
}
