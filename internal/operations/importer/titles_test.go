package importer

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRowOfAnExportWithOtherColumnsIsNoTitle(t *testing.T) {
	columns := []column{columnID, columnCurrency, columnDebitAccountID, columnCreditAccountID, columnAmount, columnOriginalTime, columnExternalID}
	for title, isRow := range map[string]bool{
		",EUR,bank,alice,100,2019-01-01\n":     true,
		"bank,alice,100,EUR,2019-01-01\n":      true,
		"2019-01-01;100;eur;bank;alice;;\n":    true,
		"alice,EUR\n":                          true,
		"treasury,carol,1.5,USDT,2019-01-01\n": true,
		"carol,POINTS2\n":                      true,
		"Currency,EUR\n":                       false,
		"Exported,2019-01-01\n":                false,
		"Account,4711,EUR\n":                   false,
	} {
		require.Equal(t, isRow, checkTitles([]string{title}, ',', columns) != nil, title)
	}
}
