module meridian

go 1.24
