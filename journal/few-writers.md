# Few writers
