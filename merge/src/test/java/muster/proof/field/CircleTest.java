package muster.proof.field;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Random;
import muster.proof.codec.MalformedException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CircleTest {
  @Test
  void itsEdgeIsWithinAMetreOfTheHaversineFormulasAllOverTheEarth() {
    Random random = new Random(1);
    for (int i = 0; i < 3_000; i++) {
      double latitude = random.nextInt(-900, 901) / 10.0;
      double longitude = random.nextInt(-1800, 1801) / 10.0;
      double reach = Math.pow(10, random.nextDouble(-3, 2));
      double otherLatitude = Math.clamp(latitude + random.nextDouble(-reach, reach), -90, 90);
      double otherLongitude = Math.IEEEremainder(longitude + random.nextDouble(-reach, reach), 360);
      long metres = Math.round(haversine(latitude, longitude, otherLatitude, otherLongitude));
      JsonNode point = place("{'lat':" + otherLatitude + ",'lon':" + otherLongitude + "}");
      String centre = latitude + "," + longitude + ",";

      assertThat(Circle.parse(centre + (metres + 1) + "m").touches(point, Circle.Edges.STRAIGHT))
          .isTrue();
      assertThat(
              metres > 1
                  && Circle.parse(centre + (metres - 1) + "m")
                      .touches(point, Circle.Edges.STRAIGHT))
          .isFalse();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          0.1,0,12     | true  | 'LineString' | [[-1,0],[1,0]]
          0.1,0,11     | false | 'LineString' | [[-1,0],[1,0]]
          0,1.2,20     | false | 'LineString' | [[-1,0],[1,0]]
          0,180,20     | false | 'LineString' | [[-1,0],[1,0]]
          0,180,1      | true  | 'LineString' | [[179,0],[-179,0]]
          5,5,1        | false | 'LineString' | [[1,0],[1,0]]
          1,1,1        | true  | 'Polygon'    | [[[0,0],[9,0],[0,9],[0,0]],[[2,2],[5,2],[2,5],[2,2]]]
          3,3,1        | false | 'Polygon'    | [[[0,0],[9,0],[0,9],[0,0]],[[2,2],[5,2],[2,5],[2,2]]]
          -0.1,4,12    | true  | 'Polygon'    | [[[0,0],[9,0],[0,9],[0,0]]]
          44.999,10,1  | true  | 'Polygon'    | [[[8,45],[12,45],[12,46],[8,46],[8,45]]]
          44.999,9.3,112m | true  | 'LineString' | [[8,45],[12,45]]
          44.999,9.3,111m | false | 'LineString' | [[8,45],[12,45]]
          45.017,10,1  | false | 'LineString' | [[8,45],[12,45]]
          90,0,112     | true  | 'MultiPoint' | [[0,0],[-120,89]]
          """)
  void aRoadOrAnAreaIsNearIfAnyPartOfItIs(
      String circle, boolean near, String type, String coordinates) {
    JsonNode geometry =
        place("{'geometry':{'type':" + type + ",'coordinates':" + coordinates + "}}");

    assertThat(Circle.parse(circle).touches(geometry, Circle.Edges.STRAIGHT)).isEqualTo(near);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "1,2",
        "91,0,1",
        "0,181,1",
        "0,0,0",
        "0,0,-1",
        "0,0,20001",
        "0,0,1e9",
        "a,b,c"
      })
  void whatIsNoCircleIsRefused(String text) {
    assertThatThrownBy(() -> Circle.parse(text)).isInstanceOf(MalformedException.class);
  }

  private static JsonNode place(String value) {
    return GeometryFinder.USUAL.in(ValueFields.parse(value.replace('\'', '"')));
  }

  private static double haversine(double lat0, double lon0, double lat1, double lon1) {
    double north = Math.sin(Math.toRadians(lat1 - lat0) / 2);
    double east = Math.sin(Math.toRadians(lon1 - lon0) / 2);
    double narrowing = Math.cos(Math.toRadians(lat0)) * Math.cos(Math.toRadians(lat1));
    return 2 * 6_371_008.8 * Math.asin(Math.sqrt(north * north + narrowing * east * east));
  }
}
