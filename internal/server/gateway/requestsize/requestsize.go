// Package requestsize estimates the memory of a decoded request from its encoding, without
// allocating it. The length alone says little: an empty item takes 2 bytes encoded and over 100 decoded.
package requestsize

import (
	"bytes"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/kalden/kalden/internal/domain/ledger"
)

const (
	// messageBytes is the size of a decoded message, and elementBytes that of a string in a list,
	// without the contents of strings.
	messageBytes = 128
	elementBytes = 32
	// maxStructureBytes allows a full stream message of transfers with the most postings.
	maxStructureBytes = ledger.MaxBatchSize * (ledger.MaxPostingCount + 2) * messageBytes
	// maxFieldNameLength bounds the name that an error quotes.
	maxFieldNameLength = 64
)

var errTooManyValues = status.Errorf(codes.InvalidArgument, "the request has more values than %d transfers with %d postings each", ledger.MaxBatchSize, ledger.MaxPostingCount)

// fieldLayout is what counting needs of a field's descriptor, which is too slow for every transfer.
type fieldLayout struct {
	name string
	// occurrenceBytes is zero unless the field is a message or a list.
	occurrenceBytes int
	// fields is the layout of a message, indexed by field number. It ends at the last message or list.
	fields []fieldLayout
}

// layouts maps the descriptor of a request to its []fieldLayout. No request type is recursive.
var layouts sync.Map

func buildLayout(descriptor protoreflect.MessageDescriptor) (fields []fieldLayout) {
	for index := range descriptor.Fields().Len() {
		field := descriptor.Fields().Get(index)
		layout := fieldLayout{name: field.TextName(), occurrenceBytes: elementBytes}
		if field.Message() != nil {
			layout.occurrenceBytes, layout.fields = messageBytes, buildLayout(field.Message())
		} else if !field.IsList() {
			continue
		}
		fields = append(fields, make([]fieldLayout, max(0, int(field.Number())+1-len(fields)))...)
		fields[field.Number()] = layout
	}
	return fields
}

// MeasureProtobuf returns the memory that encoded takes once decoded as a message of descriptor. It
// fails with InvalidArgument if the message has more items or values than a valid request can.
func MeasureProtobuf(descriptor protoreflect.MessageDescriptor, encoded []byte) (int, error) {
	layout, isBuilt := layouts.Load(descriptor)
	if !isBuilt {
		layout, _ = layouts.LoadOrStore(descriptor, buildLayout(descriptor))
	}
	fields := layout.([]fieldLayout)
	counts := make([]int, len(fields))
	structureBytes, isWellFormed := measureFields(fields, encoded, counts)
	if !isWellFormed {
		return 0, status.Errorf(codes.InvalidArgument, "the message is not a valid %s", descriptor.Name())
	}
	for number, count := range counts {
		if err := ledger.ValidateBatchSize(fields[number].name, count); err != nil {
			return 0, err
		}
	}
	if structureBytes > maxStructureBytes {
		return 0, errTooManyValues
	}
	return structureBytes + len(encoded), nil
}

// measureFields adds the occurrences of each of fields to counts, unless that is nil.
func measureFields(fields []fieldLayout, encoded []byte, counts []int) (structureBytes int, isWellFormed bool) {
	for len(fields) > 0 && len(encoded) > 0 {
		number, wireType, length := protowire.ConsumeTag(encoded)
		// Groups do not exist in proto3, and skipping one recurses.
		if length < 0 || wireType == protowire.StartGroupType {
			return 0, false
		}
		var content []byte
		if encoded = encoded[length:]; wireType == protowire.BytesType {
			content, length = protowire.ConsumeBytes(encoded)
		} else {
			length = protowire.ConsumeFieldValue(number, wireType, encoded)
		}
		if length < 0 {
			return 0, false
		}
		if encoded = encoded[length:]; int(number) >= len(fields) || fields[number].occurrenceBytes == 0 {
			continue
		}
		if counts != nil {
			counts[number]++
		}
		nestedBytes, isWellFormed := measureFields(fields[number].fields, content, nil)
		if !isWellFormed {
			return 0, false
		}
		structureBytes += fields[number].occurrenceBytes + nestedBytes
	}
	return structureBytes, true
}

// MeasureJSON is MeasureProtobuf for JSON. It leaves syntax errors to the decoder, which stops at the first.
func MeasureJSON(encoded []byte) (int, error) {
	var structureBytes, depth, itemCount int
	var fieldName []byte
	for index := 0; index < len(encoded); index++ {
		switch encoded[index] {
		case '"':
			startIndex := index + 1
			for index++; index < len(encoded) && encoded[index] != '"'; index++ {
				if encoded[index] == '\\' {
					index++
				}
			}
			if depth == 1 {
				fieldName = encoded[startIndex:min(index, len(encoded), startIndex+maxFieldNameLength)]
			}
		case '{', '[':
			if depth++; depth == 2 {
				itemCount = 1
			}
			structureBytes += messageBytes
		case ',':
			if depth == 2 {
				itemCount++
			}
			structureBytes += elementBytes
		case '}', ']':
			if depth--; depth == 1 && itemCount > ledger.MaxBatchSize {
				return 0, ledger.ValidateBatchSize(string(bytes.ToValidUTF8(fieldName, nil)), itemCount)
			}
		}
	}
	if structureBytes > maxStructureBytes {
		return 0, errTooManyValues
	}
	return structureBytes + len(encoded), nil
}
