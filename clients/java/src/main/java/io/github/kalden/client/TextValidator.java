package io.github.kalden.client;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.util.List;
import java.util.stream.Collectors;

/** Finds lone surrogates. Protobuf encodes each as a question mark, which would merge distinct request keys or account IDs. */
final class TextValidator {
  private static final int MAX_QUOTED_CODE_POINT_COUNT = 128;

  private TextValidator() {}

  /** Returns an error message that names the first such field of message and its value, or null if there is none. */
  static String findLoneSurrogate(Message message) {
    for (var entry : message.getAllFields().entrySet()) {
      FieldDescriptor field = entry.getKey();
      List<?> values = field.isRepeated() ? (List<?>) entry.getValue() : List.of(entry.getValue());
      for (int index = 0; index < values.size(); index++) {
        String suffix = checkValue(values.get(index));
        if (suffix != null) {
          return field.getName() + (field.isRepeated() ? "[" + index + "]" : "") + suffix;
        }
      }
    }
    return null;
  }

  private static String checkValue(Object value) {
    if (value instanceof Message child) {
      String error = findLoneSurrogate(child);
      return error == null ? null : "." + error;
    }
    if (value instanceof String text && text.codePoints().anyMatch(TextValidator::isSurrogate)) {
      return text.codePoints().limit(MAX_QUOTED_CODE_POINT_COUNT)
          .mapToObj(codePoint -> isSurrogate(codePoint) ? String.format("\\u%04X", codePoint) : Character.toString(codePoint))
          .collect(Collectors.joining("", "=\"", "\" has a lone surrogate, which UTF-8 cannot encode"));
    }
    return null;
  }

  private static boolean isSurrogate(int codePoint) {
    return codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE;
  }
}
