package architecture

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	repository         = os.DirFS(repositoryRoot)
	codeBlockPattern   = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	linkPattern        = regexp.MustCompile(`\]\(([^)\s:]+)\)`) // A target with a colon is a URL.
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.+)$`)
	punctuationPattern = regexp.MustCompile(`[^\pL\pN_ -]`)
)

// findSubmatches returns the first group of each match of pattern in page, outside its code blocks.
func findSubmatches(t *testing.T, page string, pattern *regexp.Regexp) (submatches []string) {
	t.Helper()
	content, err := fs.ReadFile(repository, page)
	require.NoError(t, err)
	for _, match := range pattern.FindAllSubmatch(codeBlockPattern.ReplaceAll(content, nil), -1) {
		submatches = append(submatches, string(match[1]))
	}
	return submatches
}

func listPages(t *testing.T, globs ...string) (pages []string) {
	t.Helper()
	for _, glob := range globs {
		matches, err := fs.Glob(repository, glob)
		require.NoError(t, err)
		require.NotEmpty(t, matches, "glob=%q", glob)
		pages = append(pages, matches...)
	}
	return pages
}

// formatAnchor returns the anchor that GitHub derives from heading.
func formatAnchor(heading string) string {
	return strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading), ""), " ", "-")
}

func TestMarkdownLinksHaveTargets(t *testing.T) {
	t.Parallel()
	for _, page := range listPages(t, "README.md", "CHANGELOG.md", "examples/*.md", "journal/*.md", "journal/*/*.md", "docs/*.md", "docs/*/*.md") {
		for _, link := range findSubmatches(t, page, linkPattern) {
			relativePath, anchor, _ := strings.Cut(link, "#")
			target := page
			if relativePath != "" {
				target = path.Join(path.Dir(page), relativePath)
			}
			if _, err := fs.Stat(repository, target); err != nil {
				t.Errorf("page=%s link=%s: %v", page, link, err)
			} else if anchor != "" && !slices.ContainsFunc(findSubmatches(t, target, headingPattern), func(heading string) bool { return formatAnchor(heading) == anchor }) {
				t.Errorf("page=%s link=%s: %s has no heading with anchor=%q", page, link, target, anchor)
			}
		}
	}
}

func TestManualIndexListsEveryPage(t *testing.T) {
	t.Parallel()
	links := findSubmatches(t, "docs/README.md", linkPattern)
	for _, page := range listPages(t, "docs/*/*.md") {
		assert.True(t, slices.Contains(links, strings.TrimPrefix(page, "docs/")), "docs/README.md has no link to page=%s", page)
	}
}
