package placement

import (
	"cmp"
	"maps"
	"slices"
	"strconv"

	"github.com/kalden/kalden/internal/network/versions"
)

// attributeWireVersion names Process.Version in a Difference.
const attributeWireVersion = "wire_version"

// Difference names the processes that have one unusual value of an attribute.
type Difference struct {
	Attribute string `json:"attribute"`
	Value     string `json:"value"`
	// ExpectedValue is the most frequent value, or for attributeWireVersion the highest.
	ExpectedValue string   `json:"expected_value"`
	Names         []string `json:"names"`
}

func formatWireVersion(version versions.Version) string {
	if version == 0 {
		return "unknown"
	}
	return strconv.Itoa(int(version))
}

// findDifferences compares each attribute among the processes that have it. The result is sorted by attribute and value.
func findDifferences(processes []ProcessStatus) (differences []Difference) {
	namesByValue := make(map[string]map[string][]string)
	addValue := func(attribute, value, name string) {
		if namesByValue[attribute] == nil {
			namesByValue[attribute] = make(map[string][]string)
		}
		namesByValue[attribute][value] = append(namesByValue[attribute][value], name)
	}
	var highestVersion versions.Version
	for _, process := range processes {
		highestVersion = max(highestVersion, process.Version)
		addValue(attributeWireVersion, formatWireVersion(process.Version), process.Name)
		for attribute, value := range process.Attributes {
			if attribute != ServerGenerationAttribute {
				addValue(attribute, value, process.Name)
			}
		}
	}
	for _, attribute := range slices.Sorted(maps.Keys(namesByValue)) {
		names := namesByValue[attribute]
		values := slices.Sorted(maps.Keys(names))
		expected := slices.MaxFunc(values, func(a, b string) int { return cmp.Compare(len(names[a]), len(names[b])) })
		if attribute == attributeWireVersion {
			expected = formatWireVersion(highestVersion)
		}
		for _, value := range values {
			if value != expected {
				differences = append(differences, Difference{Attribute: attribute, Value: value, ExpectedValue: expected, Names: names[value]})
			}
		}
	}
	return differences
}
