package apiserver

import (
	"fmt"
	"strings"

	"github.com/tidwall/gjson"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/reflect/protoreflect"
)

func isIntegerField(field protoreflect.FieldDescriptor) bool {
	kind := field.Kind()
	return kind == protoreflect.Int64Kind || kind == protoreflect.Uint64Kind || kind == protoreflect.Int32Kind || kind == protoreflect.Uint32Kind
}

// isDecimalInteger reports whether text is an optional minus sign and decimal digits without a leading zero.
func isDecimalInteger(text string) bool {
	digits := strings.TrimPrefix(text, "-")
	return digits == "0" || digits != "" && digits[0] != '0' &&
		!strings.ContainsFunc(digits, func(character rune) bool { return character < '0' || character > '9' })
}

// checkJSONIntegers returns an error that starts with the path of the first integer field of object
// that is not spelled as an integer. protojson reads 25.00 and "2.5e1" as 25, but whoever writes an amount
// that way means major units. Every other fault of object is left to protojson.
func checkJSONIntegers(object gjson.Result, descriptor protoreflect.MessageDescriptor) error {
	return checkJSONFields(object, descriptor, checkJSONValue)
}

// checkJSONValue returns an error whose text continues the path of field.
func checkJSONValue(value gjson.Result, field protoreflect.FieldDescriptor) error {
	if !isIntegerField(field) || value.Type == gjson.Null || isDecimalInteger(strings.Trim(value.Raw, `"`)) {
		return nil
	}
	expected := "a whole number"
	if field.Kind() == protoreflect.Int64Kind { // Only amounts are signed 64-bit integers.
		expected = "a whole number of minor units (2500 for 25.00)"
	}
	return fmt.Errorf(": %.40s must be %s, without a fraction, exponent, separator or leading zero", value.Raw, expected)
}

// checkPathIntegers refuses an integer in path that is not decimal. grpc-gateway reads 010 as 8.
func checkPathIntegers(path, pattern string, fields protoreflect.FieldDescriptors) error {
	for template := range strings.SplitSeq(pattern, "/") {
		var segment string
		segment, path, _ = strings.Cut(path, "/")
		name, verb, isVariable := strings.Cut(strings.TrimPrefix(template, "{"), "}")
		text := strings.TrimSuffix(segment, verb)
		if field := fields.ByTextName(name); isVariable && field != nil {
			if err := checkIntegerText(field, text); err != nil {
				return err
			}
		}
	}
	return nil
}

func checkIntegerText(field protoreflect.FieldDescriptor, text string) error {
	if isIntegerField(field) && !isDecimalInteger(text) {
		return status.Errorf(codes.InvalidArgument, "%s=%.40q must be decimal digits without a leading zero", field.TextName(), text)
	}
	return nil
}
