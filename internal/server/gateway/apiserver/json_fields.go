package apiserver

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tidwall/gjson"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// nullableFields may be null in a request. They are optional labels, whose absence selects no amount, account or check.
var nullableFields = []protoreflect.Name{"reference", "external_id", "value_date", "owner_id"}

// findField returns the field with name in either of its spellings, or nil.
func findField(fields protoreflect.FieldDescriptors, name string) protoreflect.FieldDescriptor {
	if field := fields.ByTextName(name); field != nil {
		return field
	}
	return fields.ByJSONName(name)
}

// hasMember reports whether object has a member for one of the fields fieldNames of descriptor.
func hasMember(object gjson.Result, descriptor protoreflect.MessageDescriptor, fieldNames ...protoreflect.Name) (isFound bool) {
	object.ForEach(func(name, _ gjson.Result) bool {
		field := findField(descriptor.Fields(), name.Str)
		isFound = field != nil && slices.Contains(fieldNames, field.Name())
		return !isFound
	})
	return isFound
}

// checkJSONFields calls checkValue for the value of each known field of object, at every depth. It returns
// the first error, after the path of its field.
func checkJSONFields(object gjson.Result, descriptor protoreflect.MessageDescriptor, checkValue func(gjson.Result, protoreflect.FieldDescriptor) error) (err error) {
	if !object.IsObject() {
		return nil
	}
	checkElement := func(value gjson.Result, field protoreflect.FieldDescriptor) error {
		if field.Message() != nil {
			if err := checkJSONFields(value, field.Message(), checkValue); err != nil {
				return fmt.Errorf(".%w", err)
			}
		}
		return checkValue(value, field)
	}
	object.ForEach(func(name, value gjson.Result) bool {
		switch field := findField(descriptor.Fields(), name.Str); {
		case field == nil:
		case field.IsList() && value.IsArray():
			value.ForEach(func(index, item gjson.Result) bool {
				if err = checkElement(item, field); err != nil {
					err = fmt.Errorf("%s[%d]%w", name.Str, index.Int(), err)
				}
				return err == nil
			})
		default:
			if err = checkElement(value, field); err != nil {
				err = fmt.Errorf("%s%w", name.Str, err)
			}
		}
		return err == nil
	})
	return err
}

// checkJSONNulls returns an error that starts with the path of the first null in object. protojson reads it as an
// absent field, which can mean the whole amount, whereas encoders write it for NaN or a list without elements.
func checkJSONNulls(object gjson.Result, descriptor protoreflect.MessageDescriptor) error {
	return checkJSONFields(object, descriptor, func(value gjson.Result, field protoreflect.FieldDescriptor) error {
		if value.Type == gjson.Null && !slices.Contains(nullableFields, field.Name()) {
			return errors.New("=null is not a value: give one, or omit the field for its default")
		}
		return nil
	})
}
