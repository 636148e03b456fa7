package muster.cli.phone;

import static muster.proof.codec.MalformedException.require;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.api.ApiJson;
import org.jspecify.annotations.Nullable;
import org.w3c.dom.Element;

/**
 * What the gateway needs of a blank form, in order to read a filled one. A path is like {@code
 * /items/amount}, and that of the whole form is empty.
 *
 * @param types the type at each path
 * @param required the questions that are always asked, and must always be answered
 * @param endTime the path at which the phone notes when the form was finished, if any
 */
record XForm(
    String id,
    String version,
    String title,
    Map<String, String> types,
    Set<String> repeats,
    Set<String> required,
    @Nullable String endTime) {
  private static final Pattern NUMBER =
      Pattern.compile("-?\\d{1,100}(\\.\\d{1,100})?([eE]-?\\d{1,2})?");

  static XForm parse(byte[] bytes) {
    Element html = Xml.parse(bytes);
    List<Element> instances = Xml.at(html, "head/model/instance");
    require(
        !instances.isEmpty() && Xml.children(instances.getFirst()).size() == 1,
        "it is not an XForm, since it has no primary instance");
    Element data = Xml.children(instances.getFirst()).getFirst();
    instances.getFirst().removeChild(data);
    require(!data.getAttribute("id").isBlank(), "its instance has no id");
    Map<String, String> types = new LinkedHashMap<>();
    Xml.tree(data).forEach(each -> types.put(pathOf(each), ""));
    require(types.containsKey("/meta/instanceID"), "it has no meta/instanceID");
    require(
        Xml.at(html, "head/model/submission").stream()
            .noneMatch(each -> each.hasAttribute("base64RsaPublicKey")),
        "it is encrypted, so the unit could not read its answers");
    String endTime = null;
    Set<String> required = new TreeSet<>();
    Set<String> conditional = new TreeSet<>();
    for (Element bind : Xml.at(html, "head/model/bind")) {
      String path = nodeset(bind);
      if (bind.hasAttribute("type")) {
        types.replace(path, bind.getAttribute("type").replaceFirst(".*:", ""));
      }
      if (bind.getAttribute("required").strip().equals("true()") && types.containsKey(path)) {
        required.add(path);
      }
      if (bind.hasAttribute("relevant")) {
        conditional.add(path);
      }
      if (bind.getAttributeNS("http://openrosa.org/javarosa", "preloadParams").equals("end")) {
        endTime = path;
      }
    }
    required.removeIf(path -> conditional.stream().anyMatch(outer -> isWithin(path, outer)));
    // A group has no answer of its own.
    Xml.tree(data)
        .filter(each -> !Xml.children(each).isEmpty())
        .map(XForm::pathOf)
        .forEach(required::remove);
    Set<String> repeats =
        Xml.tree(html)
            .filter(each -> each.getLocalName().equals("repeat") && each.hasAttribute("nodeset"))
            .map(XForm::nodeset)
            .collect(Collectors.toSet());
    require(types.keySet().containsAll(repeats), "a repeat's nodeset is not a full path");
    String title = Xml.text(Xml.at(html, "head/title"));
    return new XForm(
        data.getAttribute("id"),
        data.getAttribute("version"),
        title,
        types,
        repeats,
        required,
        endTime);
  }

  static String pathOf(Element element) {
    return element.getParentNode() instanceof Element parent
        ? pathOf(parent) + "/" + element.getLocalName()
        : "";
  }

  static boolean isWithin(String path, String outer) {
    return (path + "/").startsWith(outer + "/");
  }

  /** The elements at a path, keeping to the turn of each repeat that {@code from} is in. */
  static List<Element> find(Element from, String path) {
    String here = pathOf(from);
    return isWithin(path, here)
        ? Xml.at(from, path.substring(here.length()))
        : find((Element) from.getParentNode(), path);
  }

  /** The path of the one question or group with this name, or whose path ends so. */
  String pathNamed(String name) {
    List<String> paths =
        types.containsKey(name)
            ? List.of(name)
            : types.keySet().stream().filter(path -> path.endsWith("/" + name)).toList();
    require(!paths.isEmpty(), "the form has no question \"" + name + "\"");
    require(
        paths.size() == 1, "\"" + name + "\" could be any of " + paths + ", so write one of those");
    return paths.getFirst();
  }

  /** Refuses a filled form that lacks a required answer, in any turn of a repeat that it has. */
  void requireAnswers(Element filled) {
    for (String path : required) {
      String repeat =
          repeats.stream()
              .filter(outer -> isWithin(path, outer))
              .max(Comparator.comparingInt(String::length))
              .orElse("");
      require(
          find(filled, repeat).stream().noneMatch(turn -> Xml.text(find(turn, path)).isEmpty()),
          "\"" + path.substring(1) + "\" is blank, and the form requires an answer");
    }
  }

  boolean isFile(String path) {
    return "binary".equals(types.get(path));
  }

  /** The names of the files that are given as answers here or below. */
  Stream<String> fileNames(Element top) {
    return Xml.tree(top)
        .filter(each -> isFile(pathOf(each)))
        .map(each -> Xml.text(List.of(each)))
        .filter(name -> !name.isEmpty());
  }

  /** The answer at a path as JSON, which is the missing node if it is blank. */
  JsonNode answer(Element from, String path) {
    List<JsonNode> all =
        find(from, path).stream().map(this::json).filter(each -> !each.isMissingNode()).toList();
    if (all.isEmpty()) {
      return MissingNode.getInstance();
    }
    if (repeats.contains(path) && !isWithin(pathOf(from), path)) {
      return ApiJson.MAPPER.createArrayNode().addAll(all);
    }
    require(all.size() == 1, path + " is answered twice");
    return all.getFirst();
  }

  private JsonNode json(Element element) {
    String path = pathOf(element);
    List<String> names =
        Xml.children(element).stream().map(Element::getLocalName).distinct().toList();
    if (!names.isEmpty()) {
      ObjectNode group = ApiJson.MAPPER.createObjectNode();
      for (String name : names) {
        JsonNode answer = answer(element, path + "/" + name);
        if (!answer.isMissingNode() && !(path.isEmpty() && name.equals("meta"))) {
          group.set(name, answer);
        }
      }
      return group;
    }
    String text = Xml.text(List.of(element));
    if (text.isEmpty()) {
      return MissingNode.getInstance();
    }
    return switch (types.getOrDefault(path, "")) {
      case "int", "integer", "decimal" -> number(path, text);
      case "geopoint" -> point(path, text);
      default -> TextNode.valueOf(text);
    };
  }

  private static JsonNode number(String path, String text) {
    require(NUMBER.matcher(text).matches(), path + " is not a number");
    return DecimalNode.valueOf(new BigDecimal(text));
  }

  /** A phone gives latitude, longitude, altitude and accuracy. GeoJSON has the longitude first. */
  private static JsonNode point(String path, String text) {
    List<JsonNode> parts =
        Stream.of(text.split("\\s+", 4)).map(part -> number(path, part)).toList();
    require(parts.size() >= 2, path + " is not a place");
    ObjectNode point = ApiJson.MAPPER.createObjectNode().put("type", "Point");
    ArrayNode coordinates = point.putArray("coordinates").add(parts.get(1)).add(parts.get(0));
    if (parts.size() > 2) {
      coordinates.add(parts.get(2));
    }
    return parts.size() > 3 ? point.set("accuracy", parts.get(3)) : point;
  }

  private static String nodeset(Element element) {
    String path = element.getAttribute("nodeset").strip().replaceAll("[^/]*:", "");
    return path.startsWith("/") ? path.replaceFirst("/[^/]*", "") : "/" + path;
  }
}
